# Bug 57: a stranger could put an accepted chat in anyone's list

**How it showed.** A stranger made a group with ada, and then left it or removed her. `chats` listed it as no request,
and did so for a blocked account too.

**Cause.** Whether a group was welcome went by its admin, and a group that the user was out of was never a request.
Version 0.3 had already stopped counting the user as her own host, and hid a blocked account's group. Two forms were left:
removing her, and leaving so that one of her contacts became the admin.

**Fix.** A group's host is the account that added the user, which the signed key records show. Being out of a group ends
a request only if the user left it herself.

**Test.** `nothing_that_a_stranger_does_makes_his_group_an_ordinary_chat` in `crates/cli/tests/binary/names.rs`.

**Cost.** `ChatInfo` has two more fields. A stranger's group stays a request even if a contact comes to run it.

## Attempts to break it

Strangers made eight groups with ada. They removed her with and without a message, left her alone or with her contact as
the admin, added her again, added her late, had an accomplice add her, and changed keys in between. All eight were
requests on her old device and on a new one. After blocks, none was listed there or on a rebuilt one. The first case
passes.
