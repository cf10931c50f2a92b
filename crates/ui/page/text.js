// A message's text, with its web addresses as links that show exactly where they lead.

import { h } from "./dom.js";

/**
 * Direction marks end a link, so that none can make its address read as another. So do quotation
 * marks, and the punctuation of scripts that put no space after it.
 */
const LINK = /(\bhttps?:\/\/[^\s<>"\p{C}«»‹›„“”…—、。，！？：；（）「」『』【】《》〈〉]+)/iu;
/** Punctuation, but for the marks that an address may well end in. */
const SENTENCE_MARK = /(?![/_\-#&%@])\p{P}/u;

/**
 * The address at the start of `text`. A closing bracket is part of it only if it opened there too.
 * @param {string} text
 */
export function addressIn(text) {
  let [open, read, end] = [0, 0, 0];
  for (const letter of text) {
    const closes = /\p{Pe}/u.test(letter);
    open += /\p{Ps}/u.test(letter) ? 1 : closes ? -1 : 0;
    if (open < 0) break;
    read += letter.length;
    if (closes || !SENTENCE_MARK.test(letter)) end = read;
  }
  return text.slice(0, end);
}

/** @param {string} text */
export function linked(text) {
  return text.split(LINK).flatMap((part, at) => {
    if (at % 2 === 0) return [part];
    const href = addressIn(part);
    const url = URL.parse(href);
    // In https://bank.example@evil.example, the first name is not the host.
    if (!url || url.username || url.password) return [part];
    const props = {
      href,
      title: url.href,
      target: "_blank",
      rel: "noopener noreferrer",
      dir: "ltr",
    };
    return [h("a", props, href), part.slice(href.length)];
  });
}

/**
 * Whether two emoji differ at most in the invisible marks that choose how one is drawn.
 * @param {string} one
 * @param {string} other
 */
export function isSameEmoji(one, other) {
  const bare = (/** @type {string} */ emoji) => emoji.replace(/\p{Variation_Selector}/gu, "");
  return bare(one) === bare(other);
}
