# A drone's or a dashcam's video was sent with its way

**Found by** a model that tested files. It built videos in the layouts of a Parrot drone and a BlackVue dashcam, and ExifTool read the position from the recipient's copy. It had no file from a real camera.

**Cause.** The cleaner listed the tracks to refuse, knew no sign of NMEA, and passed unknown outermost boxes unread.

**Fix.** A track that is not of pictures, sound or a time code is refused unless it is known: Apple's, whose keys are checked, or one that Android's camera names. Unknown outermost boxes are judged like any maker's, NMEA is a sign of a place, and a box whose name begins with `gps` goes.

**Cost.** A camera's harmless track of data that we don't know now needs `--keep-location`. We take Android's tracks to hold only motion and focus, and have not read real ones.

**Tests.** `a_track_of_data_is_refused_unless_it_is_known_to_hold_no_place` and `a_dashcams_log_goes_from_any_box`. They were written with the fix.
