# Mentions, display names and pasted links were misread

**Found by** a model that tried input as people really type and paste it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `@bo...are you there?` and `@ada/@bo` did not mention Bo, and a link that ended in `:@bo` did. | A name ran on through dots, and one character before the `@` decided what was a link. | Links are passed over whole, and a name ends at three dots. | `a_name_counts_as_people_type_it_and_not_inside_an_address` |
| A Malayalam name lost its last letter, and Mongolian and Japanese names lost their letters' forms. | `tidy` dropped every invisible character but a joiner inside a word. | It keeps those that shape the letter before them. | `names_in_any_script_are_kept_and_what_is_pasted_with_them_is_not` |
| An invitation's link was refused with a direction mark, a zero-width space or German quotation marks. | The list of marks was short, and held only at the ends. | Unseen characters go anywhere, and at the ends so does every sign outside ASCII. | `a_link_is_read_back_as_mail_and_people_pass_it_on` |

At first two dashes ended a name too. A model that tested the fix showed that `@bo--bot` then mentioned Bo, so `@bo--look` still does not.

That model also found that a link swallowed a name which followed it without a space. A link now ends at a closing bracket or quotation mark, and at a mark that ends a sentence just before an `@`.
