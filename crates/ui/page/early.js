// Starts the device's worker while the rest of the page is still loading.

import { browser } from "./api.js";

if (isSecureContext) browser();
