// Small copies of images and videos. The browser has the decoders, so the device's module needs none.

import { h } from "./dom.js";
import { withSource } from "./file.js";

const SIDE_PIXELS = 320;
const MAX_BYTES = 16 * 1024;
const PICTURE_PIXELS = 128;
const MAX_PICTURE_BYTES = 8 * 1024;
/** A phone may load no video that the user has not started. */
const VIDEO_WAIT_MS = 5000;
const VIDEO_POLL_MS = 25;

/** @param {Blob} file */
async function earlyFrame(file) {
  const video = withSource(h("video", { muted: true, preload: "auto" }), [file], file.type);
  video.currentTime = 0.1;
  try {
    // Time that the page spends frozen does not count.
    for (let waited = 0; ; waited += VIDEO_POLL_MS) {
      await new Promise((resolve) => setTimeout(resolve, VIDEO_POLL_MS));
      const frame = await createImageBitmap(video).catch((problem) => {
        if (video.error || waited > VIDEO_WAIT_MS) throw problem;
      });
      if (frame) return frame;
    }
  } finally {
    // A browser has only so many players.
    video.removeAttribute("src");
    video.load();
  }
}

/** @param {Blob} file */
async function scale(file) {
  const image = await (file.type.startsWith("video/") ? earlyFrame(file) : createImageBitmap(file));
  const pixels = [image.width, image.height];
  const factor = Math.min(1, SIDE_PIXELS / Math.max(...pixels));
  const [width = 1, height = 1] = pixels.map((side) => Math.ceil(side * factor));
  const jpeg = await drawn(image, new OffscreenCanvas(width, height), MAX_BYTES);
  return jpeg && { pixels, jpeg };
}

/**
 * Fills `canvas` with the middle of `image`, and gives that as JPEG.
 * @param {ImageBitmap} image
 * @param {OffscreenCanvas} canvas
 * @param {number} maxBytes
 */
async function drawn(image, canvas, maxBytes) {
  const { width, height } = canvas;
  const factor = Math.max(width / image.width, height / image.height);
  const [wide, high] = [image.width * factor, image.height * factor];
  const pen = canvas.getContext("2d");
  if (!pen) return undefined;
  pen.fillStyle = "white";
  pen.fillRect(0, 0, width, height);
  pen.imageSmoothingQuality = "high";
  pen.drawImage(image, (width - wide) / 2, (height - high) / 2, wide, high);
  image.close();
  for (const quality of [0.7, 0.45, 0.2, 0.05]) {
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality });
    if (jpeg.size <= maxBytes) return jpeg;
  }
  return undefined;
}

/**
 * A file's width and height, and its thumbnail. Nothing if the browser can't draw it.
 * @param {Blob} file
 */
export function thumbnailOf(file) {
  return scale(file).catch(() => undefined);
}

/**
 * A profile's picture. Nothing if the browser can't draw the file.
 * @param {Blob} file
 */
export function pictureOf(file) {
  const canvas = new OffscreenCanvas(PICTURE_PIXELS, PICTURE_PIXELS);
  return createImageBitmap(file).then(
    (it) => drawn(it, canvas, MAX_PICTURE_BYTES),
    () => undefined,
  );
}
