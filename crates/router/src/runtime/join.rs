//! Waiting for many requests at once.

use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};

/// Given more, or an unknown number, the library's function reports an error only once all the earlier ones have ended.
const PROMPTLY_JOINED_MAX: usize = 30;

/// Drops the rest at the first error. So a slow group cannot hide that another has wounded the transaction, and if one part
/// of a scan has stopped a primary, the others do not reach its successor.
#[expect(clippy::disallowed_methods, reason = "it is given only a few")]
pub(crate) fn try_join_all<T, E>(
    requests: impl IntoIterator<Item = impl Future<Output = Result<T, E>>>,
) -> impl Future<Output = Result<Vec<T>, E>> {
    let requests = requests.into_iter();
    if requests.size_hint().1.is_some_and(|count| count <= PROMPTLY_JOINED_MAX) {
        return Either::Left(futures::future::try_join_all(requests));
    }
    let numbered = requests.enumerate().map(|(place, request)| request.map_ok(move |answer| (place, answer)));
    Either::Right(FuturesUnordered::from_iter(numbered).try_collect().map_ok(|mut answers: Vec<_>| {
        answers.sort_unstable_by_key(|&(place, _)| place);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn the_last_ones_error_does_not_wait_for_the_others() {
        for count in 1..100 {
            let read = async |place| if place + 1 < count { std::future::pending().await } else { Err::<(), _>(place) };
            assert_eq!(try_join_all((0..count).map(&read)).now_or_never(), Some(Err(count - 1)));
        }
    }

    #[test]
    fn answers_keep_the_order_of_their_requests() {
        let (senders, receivers): (Vec<_>, Vec<_>) = (0..60).map(|_| oneshot::channel()).unzip();
        let (mut joined, mut answers) = (Box::pin(try_join_all(receivers)), None);
        for (place, sender) in senders.into_iter().enumerate().rev() {
            sender.send(place).unwrap();
            answers = joined.as_mut().now_or_never();
        }
        assert_eq!(answers, Some(Ok((0..60).collect())));
    }
}
