//! Files: encrypted in pieces, stored beside a conversation, and named by a message.
//!
//! | Part | Job |
//! |---|---|
//! | `location` | Takes out of an image or a video where it was made |
//! | `new_file` | A file that is to be sent |
//! | `transfers` | Uploads and downloads |

mod location;
mod new_file;
mod transfers;

pub use location::{
    VIDEO_MARGIN_BYTES, image_type, is_video, remove_location, remove_video_location,
};
pub use new_file::{Location, NewFile};
pub use transfers::{Transfers, Upload};
