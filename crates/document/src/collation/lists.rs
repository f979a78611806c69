//! Sorting a list, and searching it. Where letters may contract, each comparison is priced as if both texts were read whole,
//! at their slowest. So a long list is first put in order by its keys, which read each text once.

use super::{Collation, price, sparing};
use crate::{key, value::Value};

const KEYED_LENGTH_MIN: usize = 16;
/// A larger list is within the budget only if it is nearly in order already, and its keys would add to the cost.
const KEYED_BYTES_MAX: usize = 3 << 19;
/// A comparison ends at the first field that differs, so the rest of a longer record may never be read.
const WHOLE_KEY_BYTES_MAX: usize = 96;
const ITEM_BYTES: usize = 4;

/// Equal items keep their order.
pub(crate) fn sort_list<T>(items: &mut [T], value_of: impl Fn(&T) -> Value<'_>) {
    let bytes = contractible_bytes(items, &value_of);
    if items.len() >= KEYED_LENGTH_MIN && (1..=KEYED_BYTES_MAX).contains(&bytes) {
        items.sort_by_cached_key(|item| {
            let value = value_of(item);
            let deciding = if value.bytes.len() <= WHOLE_KEY_BYTES_MAX { value } else { first_leaf(value) };
            (value.kind.rank(), deciding.is_collatable().then(|| key::of(deciding)))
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

fn first_leaf(value: Value) -> Value {
    let first = value.is_container().then(|| value.elements().next()).flatten();
    first.map_or(value, |first| first_leaf(first.value))
}

/// The list's size, or zero if no letters contract under the current collation.
fn contractible_bytes<T>(items: &[T], value_of: impl Fn(&T) -> Value<'_>) -> usize {
    if Collation::current().is_simple() || !price::may_contract() {
        return 0;
    }
    items.iter().map(|item| ITEM_BYTES + value_of(item).bytes.len()).sum()
}
