// Small copies of images and videos. The browser has the decoders, so the device's module needs none.

import { h } from "./dom.js";
import { withSource } from "./file.js";

const SIDE_PIXELS = 320;
const MAX_BYTES = 16 * 1024;
/** A phone may load no video that the user has not started. */
const VIDEO_WAIT_MS = 3000;

/**
 * @param {Blob} file
 * @returns {Promise<HTMLVideoElement>}
 */
function earlyFrame(file) {
  return new Promise((resolve, reject) => {
    const video = h("video", { muted: true, preload: "auto", onerror: reject });
    video.onloadeddata = () => Object.assign(video, { currentTime: 0.1 });
    video.onseeked = () => resolve(video);
    withSource(video, [file], file.type);
    setTimeout(reject, VIDEO_WAIT_MS);
  });
}

/** @param {Blob} file */
async function scale(file) {
  const source = file.type.startsWith("video/") ? await earlyFrame(file) : file;
  const image = await createImageBitmap(source);
  const pixels = [image.width, image.height];
  const factor = Math.min(1, SIDE_PIXELS / Math.max(...pixels));
  const [width = 1, height = 1] = pixels.map((side) => Math.ceil(side * factor));
  const canvas = new OffscreenCanvas(width, height);
  const pen = canvas.getContext("2d");
  if (!pen) return undefined;
  pen.fillStyle = "white";
  pen.fillRect(0, 0, width, height);
  pen.imageSmoothingQuality = "high";
  pen.drawImage(image, 0, 0, width, height);
  image.close();
  for (const quality of [0.7, 0.45, 0.2, 0.05]) {
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality });
    if (jpeg.size <= MAX_BYTES) return { pixels, jpeg };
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
