// Times in words. A page can stay open for weeks, so neither the day nor the zone is taken as fixed.

const CHECK_MS = 30_000;

/** The cluster's word for a time is not trusted to be sane. */
const date = (/** @type {number} */ ms) => new Date(Math.min(ms, 8e15));

/** @param {Intl.DateTimeFormatOptions} options */
function formatter(options) {
  // A formatter keeps the zone that it was made in, but a date follows the computer's.
  const inUtc = new Intl.DateTimeFormat([], { ...options, timeZone: "UTC" });
  return (/** @type {number} */ ms) =>
    inUtc.format(date(ms).getTime() - date(ms).getTimezoneOffset() * 60_000);
}

export const clock = formatter({ timeStyle: "short" });
export const day = formatter({ dateStyle: "medium" });

/**
 * The time if it is today, or else the day.
 * @param {number} ms
 */
export function when(ms) {
  return day(ms) === day(Date.now()) ? clock(ms) : day(ms);
}

/** @param {number} ms */
export function dayAndTime(ms) {
  return `${day(ms)}, ${clock(ms)}`;
}

/** @param {() => void} redraw Called when the day or the zone has changed. */
export function onNewDayOrZone(redraw) {
  const read = () => `${day(Date.now())} ${new Date().getTimezoneOffset()}`;
  let seen = read();
  setInterval(() => {
    if (seen !== read()) redraw();
    seen = read();
  }, CHECK_MS);
}
