# Reply or Edit dropped an edit that was being typed

## How it showed
An independent model tester noted it. With a changed text in the edit box, Reply or Edit on any message threw that text away.

## The cause
A draft holds one edit, and both actions replaced it unasked. So did Edit on an unsent message.

## The fix
Reply and Edit ask first if the text differs from the message's own and has not been sent. Edit on an unsent message leaves such an edit in the box, and its own text appears when that edit ends. It costs one question.

## The test
It is "Reply and Edit ask before they drop an edit that is being typed", in the browser, which failed before the fix.
