// What a touch screen needs: long presses, room for its keyboard, and a way back that its gesture follows.

const LONG_PRESS_MS = 450;
const SLIP_PX = 10;

/** Whether the user has only a finger, and so a keyboard that covers half of the screen. */
export function isTouch() {
  return matchMedia("(pointer: coarse)").matches;
}

/**
 * Safari sends no `contextmenu` for a long press, so it is timed here.
 * @param {HTMLElement} node
 * @param {() => void} act
 */
export function onLongPress(node, act) {
  node.onpointerdown = (down) => {
    if (down.pointerType !== "touch" || !down.isPrimary) return;
    const press = new AbortController();
    const { signal } = press;
    let hasActed = false;
    const timer = setTimeout(() => {
      hasActed = true;
      act();
    }, LONG_PRESS_MS);
    signal.onabort = () => clearTimeout(timer);
    const moved = (/** @type {PointerEvent} */ now) => {
      if (Math.hypot(now.x - down.x, now.y - down.y) > SLIP_PX) clearTimeout(timer);
    };
    const lifted = (/** @type {Event} */ event) => {
      // Lifting the finger would press whatever has come up under it.
      if (hasActed && event.cancelable) event.preventDefault();
      press.abort();
    };
    addEventListener("pointermove", moved, { signal });
    addEventListener("pointercancel", () => clearTimeout(timer), { signal });
    addEventListener("contextmenu", (event) => event.preventDefault(), { signal });
    // These go to the node that was touched, even if it has been redrawn meanwhile.
    down.target?.addEventListener("touchend", lifted, { signal });
    down.target?.addEventListener("touchcancel", lifted, { signal });
  };
}

/** Safari lays its keyboard over the page and scrolls the header away, where others shrink the page. */
export function makeRoomForKeyboard() {
  const view = visualViewport;
  view?.addEventListener("resize", () => {
    const { style } = document.documentElement;
    const covered = view.scale === 1 ? document.documentElement.clientHeight - view.height : 0;
    style.setProperty("--keyboard", `${Math.max(0, Math.floor(covered))}px`);
    if (covered >= 1) scrollTo(0, 0);
  });
}

let isAtList = false;

/**
 * Notes whether the entry before this one in the browser's history is the list of chats.
 * @param {boolean} isList
 */
export function noteArrival(isList) {
  if (history.state === null) history.replaceState({ followsList: isAtList }, "");
  isAtList = isList;
}

/** Returns to the list, so that the back gesture does not then lead into the pane that was left. */
export function backToList() {
  if (history.state?.followsList) history.back();
  else location.replace("#/");
}
