//! Rows to which 0.3.0 added last fields. Such a field is left out while it has its default, so that a
//! command of version 1 stores the same bytes as it did under 0.2.0.

use postcard::Result;
use serde::de::DeserializeOwned;

/// A stored value. One that may end early implements this in place of `Deserialize`.
pub(crate) trait Row: Sized {
    fn read(fields: &mut Fields) -> Result<Self>;
}

impl<T: DeserializeOwned> Row for T {
    fn read(fields: &mut Fields) -> Result<Self> {
        let value;
        (value, fields.0) = postcard::take_from_bytes(fields.0)?;
        Ok(value)
    }
}

/// The rest of a row.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl Fields<'_> {
    pub fn take<T: Row>(&mut self) -> Result<T> {
        T::read(self)
    }

    /// The next field, or its default if the row ends just before it.
    pub fn added<T: Row + Default>(&mut self) -> Result<T> {
        if self.0.is_empty() { Ok(T::default()) } else { self.take() }
    }
}

/// For `skip_serializing_if`.
pub(crate) fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_added_field_may_be_absent_but_not_cut_short() {
        let read = |row: &[u8]| Fields(row).added::<(u8, u8)>().ok();
        assert_eq!([read(&[]), read(&[1]), read(&[1, 2])], [Some((0, 0)), None, Some((1, 2))]);
    }
}
