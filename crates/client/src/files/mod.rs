//! Files: encrypted in pieces, stored beside a conversation, and named by a message.
//!
//! | Part | Job |
//! |---|---|
//! | `location` | Takes out of an image or a video where it was made |
//! | `new_file` | A file that is to be sent |
//! | `on_disk` | Reads one version of a file, or fails |
//! | `transfers` | Uploads and downloads |

mod location;
mod new_file;
#[cfg(unix)]
mod on_disk;
mod transfers;

pub use location::{VideoSpan, image_type, is_video, remove_location, remove_video_location};
pub use new_file::{Location, NewFile};
pub use transfers::{Transfers, Upload};

use crate::Error;

fn changed() -> Error {
    Error::invalid("the file changed while it was being sent; send it again, or send a copy")
}
