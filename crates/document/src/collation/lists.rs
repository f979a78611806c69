//! Sorting a list, and searching it. Where letters may contract, each comparison is priced as if both texts were read whole,
//! at their slowest. So a long list is first put in order by its keys, which read each text once.

use super::{Collation, price, sparing};
use crate::{key, value::Value};

const KEYED_LENGTH_MIN: usize = 16;
/// A larger list is within the budget only if it is nearly in order already, and its keys would add to the cost.
const KEYED_BYTES_MAX: usize = 3 << 19;
/// A comparison ends at the first field that differs, so only the start of a long record is keyed.
const KEYED_BYTES_PER_ITEM: usize = 128;
const KEYED_LEAVES_MAX: usize = 8;
const ITEM_BYTES: usize = 4;

/// Equal items keep their order.
pub(crate) fn sort_list<T>(items: &mut [T], value_of: impl Fn(&T) -> Value<'_>) {
    let bytes = contractible_bytes(items, &value_of);
    if items.len() >= KEYED_LENGTH_MIN && (1..=KEYED_BYTES_MAX).contains(&bytes) {
        let count = leaves_worth_keying(items, &value_of);
        items.sort_by_cached_key(|item| {
            let value = value_of(item);
            let keys = || Vec::from_iter(first_leaves(value, count).into_iter().map(key::of));
            (value.kind.rank(), value.is_collatable().then(keys))
        });
    }
    sparing(bytes, || items.sort_by(|a, b| value_of(a).compare(value_of(b))));
}

/// Runs a binary search of a sorted list for `sought`. Each of its steps reads that again, and an item of about its size.
pub(crate) fn seeking<T>(list_length: usize, sought: Value, search: impl FnOnce() -> T) -> T {
    if list_length < KEYED_LENGTH_MIN || Collation::current().is_simple() {
        return search();
    }
    sparing(sought.bytes.len() * list_length.ilog2() as usize, search)
}

/// The place of an item that equals `sought`.
pub(crate) fn find_in_list<T>(items: &[T], value_of: impl Fn(&T) -> Value<'_>, sought: Value) -> Option<usize> {
    seeking(items.len(), sought, || items.binary_search_by(|item| value_of(item).compare(sought)).ok())
}

/// Of equal items, the first stays.
pub(crate) fn sort_distinct<T>(items: &mut Vec<T>, value_of: impl Fn(&T) -> Value<'_>) {
    sort_list(items, &value_of);
    sparing(contractible_bytes(items, &value_of), || items.dedup_by(|a, b| value_of(a).equals(value_of(b))));
}

/// The same for every item, so that equal ones have equal keys.
fn leaves_worth_keying<T>(items: &[T], value_of: impl Fn(&T) -> Value<'_>) -> usize {
    let mut bytes_by_place = [0; KEYED_LEAVES_MAX];
    for item in items {
        let leaves = first_leaves(value_of(item), KEYED_LEAVES_MAX);
        bytes_by_place.iter_mut().zip(leaves).for_each(|(bytes, leaf)| *bytes += leaf.bytes.len());
    }
    let fits = |count: &usize| bytes_by_place[..*count].iter().sum::<usize>() <= KEYED_BYTES_PER_ITEM * items.len();
    (2..=KEYED_LEAVES_MAX).take_while(fits).last().unwrap_or(1)
}

fn first_leaves(value: Value, count: usize) -> Vec<Value> {
    fn gather<'a>(value: Value<'a>, count: usize, leaves: &mut Vec<Value<'a>>) {
        if !value.is_container() {
            return leaves.push(value);
        }
        let mut elements = value.elements();
        while leaves.len() < count
            && let Some(element) = elements.next()
        {
            gather(element.value, count, leaves);
        }
    }
    let mut leaves = Vec::new();
    gather(value, count, &mut leaves);
    leaves
}

/// The list's size, or zero if no letters contract under the current collation.
fn contractible_bytes<T>(items: &[T], value_of: impl Fn(&T) -> Value<'_>) -> usize {
    if Collation::current().is_simple() || !price::may_contract() {
        return 0;
    }
    items.iter().map(|item| ITEM_BYTES + value_of(item).bytes.len()).sum()
}
