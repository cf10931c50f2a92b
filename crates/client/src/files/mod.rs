//! Files: encrypted in pieces, stored beside a conversation, and named by a message.
//!
//! | Part | Job |
//! |---|---|
//! | `attachment` | What a message says of its file |
//! | `location` | Takes out of an image or a video where it was made |
//! | `link` | The device's second connection, which carries the pieces. It is as pure as the device. |
//! | `new_file` | A file that is to be sent |
//! | `transfers` | Uploads and downloads |

mod attachment;
mod link;
mod location;
mod new_file;
mod transfers;

pub use attachment::{Attachment, FileInfo, StoredFile};
pub use link::FileCall;
pub(crate) use link::FileLink;
pub use location::{
    VIDEO_MARGIN_BYTES, image_type, is_video, remove_location, remove_video_location,
};
pub use new_file::{Location, NewFile};
pub use transfers::{Transfers, Upload};
