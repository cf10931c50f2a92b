//! The unsent messages of 0.3.0, none of which is an edit.

use bytes::Bytes;
use lanternpost_client::{Error, MessageId};

use crate::Target;
use crate::device::Device;
use crate::index::Row;
use crate::queued::{Item, Queued, ROW, Tries};

const OLD_ROW: &[u8] = b"vault/unsent1";

type OldItem = (MessageId, String, String, Option<Target>, Tries);

/// Moves them to today's row. Of processes that do so together, one wins and the rest write nothing.
pub(crate) async fn unsent(device: &Device) -> Result<(), Error> {
    let (mut row, mut items) = Row::read::<Vec<Item>>(device, ROW).await?;
    let (_, old) = Row::read::<Vec<OldItem>>(device, OLD_ROW).await?;
    if !old.is_empty() {
        items.extend(old.into_iter().map(|(id, chat, text, reply_to, tries)| Item {
            message: Queued { id, chat, text, reply_to, edit: None, file: None },
            tries,
        }));
        row.replace(device, &items, vec![(Bytes::from_static(OLD_ROW), None)]).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Out;

    #[tokio::test]
    async fn an_old_message_keeps_its_doubt_and_does_not_return_once_discarded() {
        let (home, id) = (tempfile::tempdir().unwrap(), MessageId([1; 16]));
        let app = crate::model::app(home.path(), |_| Err(Error::Unreachable));
        let (flying, in_doubt, stopped) = (false, true, false);
        let old =
            vec![(id, "g", "pay 100", None::<Target>, Some("late"), flying, in_doubt, stopped)];
        let (mut row, ()) = Row::read(&app.device, OLD_ROW).await.unwrap();
        row.replace(&app.device, &old, Vec::new()).await.unwrap();

        assert_eq!(app.unsent_ids().await, Ok(vec![id]));
        let (out, _lines) = Out::channel();
        assert!(matches!(app.discard(id, true, &out).await, Err(Error::Refused(_))));
        app.discard(id, false, &out).await.unwrap();
        assert_eq!(app.unsent_ids().await, Ok(Vec::new()));
    }
}
