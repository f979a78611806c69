//! Waiting for many pages at once.

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};

/// Given more, `try_join_all` reports an error only once all the earlier ones have ended.
const PROMPTLY_JOINED_MAX: usize = 30;

/// Drops the rest at the first error. If one part of a scan has stopped a primary, the others must not reach its successor.
pub(super) async fn all_unless_any_fails<T, E>(
    reads: impl ExactSizeIterator<Item = impl Future<Output = Result<T, E>>>,
) -> Result<Vec<T>, E> {
    if reads.len() <= PROMPTLY_JOINED_MAX {
        return try_join_all(reads).await;
    }
    let numbered = reads.enumerate().map(|(place, read)| read.map_ok(move |page| (place, page)));
    let mut pages: Vec<_> = FuturesUnordered::from_iter(numbered).try_collect().await?;
    pages.sort_unstable_by_key(|&(place, _)| place);
    Ok(pages.into_iter().map(|(_, page)| page).collect())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_last_ones_error_does_not_wait_for_the_others() {
        for count in 1..100 {
            let read = async |place| if place + 1 < count { std::future::pending().await } else { Err::<(), _>(place) };
            assert_eq!(all_unless_any_fails((0..count).map(&read)).now_or_never(), Some(Err(count - 1)));
        }
    }
}
