// Showing QR codes, and scanning them with the camera.

import { button, dialog, fill, h, toast } from "./dom.js";

const MARGIN = 4;
const LOOK_EVERY_MS = 150;
/** Enough for a link's code that fills half of the picture. */
const LONGEST_SIDE_PX = 960;

/** @type {Promise<typeof import("./qr.js")> | undefined} */
let loading;

function codec() {
  loading ??= import("./qr.js").then(async (module) => {
    await module.default({ module_or_path: await (await fetch("/qr.wasm")).arrayBuffer() });
    return module;
  });
  return loading;
}

/**
 * @param {string} text
 * @param {string} label
 */
export function qrCode(text, label) {
  const canvas = h("canvas", { className: "qr", role: "img", ariaLabel: label, ariaBusy: "true" });
  codec().then(({ draw }) => {
    const square = draw(text) ?? new Uint8Array();
    const side = Math.sqrt(square.length);
    canvas.width = canvas.height = side + 2 * MARGIN;
    const pen = canvas.getContext("2d");
    square.forEach((isDark, at) => {
      if (isDark) pen?.fillRect(MARGIN + (at % side), MARGIN + Math.floor(at / side), 1, 1);
    });
    canvas.ariaBusy = null;
  }, toast);
  return canvas;
}

/**
 * The first code that the camera sees. Nothing if the video has left the page by then.
 * @param {HTMLVideoElement} video
 */
async function watch(video) {
  const wanted = { video: { facingMode: "environment", width: { ideal: 1280 } } };
  const camera = await navigator.mediaDevices.getUserMedia(wanted);
  try {
    const { read } = await codec();
    video.srcObject = camera;
    const canvas = h("canvas", "");
    const pen = canvas.getContext("2d", { willReadFrequently: true });
    while (pen && video.isConnected) {
      if (video.videoWidth > 0) {
        const scale = Math.min(1, LONGEST_SIDE_PX / Math.max(video.videoWidth, video.videoHeight));
        [canvas.width, canvas.height] = [video.videoWidth * scale, video.videoHeight * scale];
        pen.drawImage(video, 0, 0, canvas.width, canvas.height);
        const { data, width } = pen.getImageData(0, 0, canvas.width, canvas.height);
        const text = read(new Uint8Array(data.buffer), width);
        if (text) return text;
      }
      await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
    }
  } finally {
    for (const track of camera.getTracks()) track.stop();
  }
}

/**
 * A button that fills `field` from the camera. What it has read is never acted on by itself.
 * @param {string} label
 * @param {HTMLInputElement} field
 */
export function scanButton(label, field) {
  const scan = () =>
    dialog(label, (close) => {
      const video = h("video", {
        className: "camera",
        autoplay: true,
        muted: true,
        playsInline: true,
      });
      const said = h("p", { role: "status" }, "Point the camera at the code.");
      const found = (/** @type {string | undefined} */ text) => {
        if (text === undefined) return;
        field.value = text;
        close();
        /** @type {HTMLElement | null | undefined} */ (
          field.form?.querySelector(".primary")
        )?.focus();
      };
      watch(video).then(found, (error) => {
        video.remove();
        const why = error.name === "NotAllowedError" ? "is not allowed" : "can't be used";
        fill(said, `The camera ${why} here. You can type or paste the text instead.`);
      });
      return [video, said];
    });
  return button(label, scan);
}
