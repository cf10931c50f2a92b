//! Listing a bucket. Each page is checked for its order, its bounds and its end, since not every store
//! keeps to them.

use std::io;

use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};

use super::connector::Truncated;

/// How many names a listing asks for at first, and then. Most have one or two, and Garage loads as many rows of
/// its index as are asked for, whatever the prefix.
const PAGE_NAMES: [usize; 3] = [16, 128, 1_000];
/// How many names a probe stores. They fill more than a page.
const PROBE_NAMES: usize = PAGE_NAMES[0] + 4;

/// The objects whose names begin with a prefix.
pub(crate) struct Folder<'a> {
    pub bucket: &'a AmazonS3,
    /// It ends in `/`.
    pub prefix: String,
}

impl Folder<'_> {
    /// The name that sorts first. One name alone would not show whether the store sorts.
    pub async fn first(&self) -> io::Result<Option<String>> {
        Ok(self.at_least("", PAGE_NAMES[0]).await?.into_iter().min())
    }

    /// The names that sort after `after`, or the first of them if those are `enough`.
    ///
    /// A store that breaks the order or the bound is asked for all that it has, so that it can still be left.
    pub async fn at_least(&self, after: &str, enough: usize) -> io::Result<Vec<String>> {
        let mut names = self.pages(after, enough).await?;
        if flaw(&names, after).is_some() {
            if !after.is_empty() || names.len() >= enough {
                names = self.pages("", usize::MAX).await?;
            }
            names.retain(|it| it.as_str() > after);
        }
        Ok(names)
    }

    /// The names as the store gives them, until they end or are enough.
    async fn pages(&self, after: &str, enough: usize) -> io::Result<Vec<String>> {
        let (mut names, mut page_token, mut from) = (Vec::new(), None, after.to_owned());
        for size in PAGE_NAMES.into_iter().chain(std::iter::repeat(PAGE_NAMES[2])) {
            let options = PaginatedListOptions {
                offset: (!from.is_empty()).then(|| format!("{}{from}", self.prefix)),
                max_keys: Some(size),
                page_token: page_token.clone(),
                ..Default::default()
            };
            let page = self.bucket.list_paginated(Some(&self.prefix), options).await?;
            for object in &page.result.objects {
                let name = object.location.as_ref().strip_prefix(&self.prefix).map(String::from);
                names.push(name.ok_or_else(|| unfit("lists names that lack the prefix"))?);
            }
            let is_truncated = page.result.extensions.get::<Truncated>().is_some();
            match page.page_token.filter(|it| !it.is_empty()) {
                _ if names.len() >= enough => break,
                token @ Some(_) if token == page_token => return Err(unfit("repeats a page")),
                token @ Some(_) => page_token = token,
                None if is_truncated => {
                    let last = names.last().filter(|it| **it > from && flaw(&names, "").is_none());
                    from = last.ok_or_else(|| unfit("cuts listings short"))?.clone();
                    page_token = None;
                }
                None => break,
            }
        }
        Ok(names)
    }

    /// Fails unless the [`probe_names`], which have been stored, are listed as S3 would.
    pub async fn probe(&self) -> io::Result<()> {
        let all = probe_names();
        for (after, expected) in [("", &all[..]), (&all[1], &all[2..])] {
            let names = self.pages(after, usize::MAX).await?;
            let gap = (names != expected).then_some("leaves stored objects out of its listings");
            flaw(&names, after).or(gap).map_or(Ok(()), |it| Err(unfit(it)))?;
        }
        Ok(())
    }
}

pub(crate) fn probe_names() -> Vec<String> {
    Vec::from_iter((0..PROBE_NAMES).map(|number| format!("{number:02}")))
}

fn flaw(names: &[String], after: &str) -> Option<&'static str> {
    if !names.is_sorted_by(|a, b| a < b) {
        return Some("does not list names in order");
    }
    names.first().filter(|it| it.as_str() <= after).map(|_| "ignores `start-after` in listings")
}

fn unfit(flaw: &str) -> io::Error {
    io::Error::other(format!("the store {flaw}"))
}
