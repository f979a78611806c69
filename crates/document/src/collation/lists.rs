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
        sort_by_leaves(items, &value_of, 0);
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

/// Puts items whose first `done` leaves are alike in the order of the next few, and then each long run of ties by further ones.
fn sort_by_leaves<T>(items: &mut [T], value_of: &impl Fn(&T) -> Value<'_>, done: usize) {
    let wanted = done..done + leaves_worth_keying(items, value_of, done);
    let key_of = |item: &T| {
        let leaves = first_leaves(value_of(item), wanted.end).into_iter().skip(wanted.start);
        Vec::from_iter(leaves.map(|Leaf { way, value }| (way, value.map(key::of))))
    };
    let keys = Vec::from_iter(items.iter().map(key_of));
    let mut order = Vec::from_iter(0..items.len());
    order.sort_by_key(|&place| &keys[place]);
    let mut ranks = vec![0; items.len()];
    order.iter().enumerate().for_each(|(rank, &place)| ranks[place] = rank);
    for place in 0..items.len() {
        while ranks[place] != place {
            let rank = ranks[place];
            items.swap(place, rank);
            ranks.swap(place, rank);
        }
    }
    let mut rest = items;
    for ties in order.chunk_by(|&one, &other| keys[one] == keys[other]) {
        let run = rest.split_off_mut(..ties.len()).expect("there is a place for each item");
        let is_long = run.len() >= KEYED_LENGTH_MIN && keys[ties[0]].len() == wanted.len();
        if is_long && run.iter().any(|item| value_of(item).bytes != value_of(&run[0]).bytes) {
            sort_by_leaves(run, value_of, wanted.end);
        }
    }
}

/// After the first `done`. It is the same for every item, so that equal ones have equal keys.
fn leaves_worth_keying<T>(items: &[T], value_of: impl Fn(&T) -> Value<'_>, done: usize) -> usize {
    // Each round walks over the earlier leaves again, so it takes as many more.
    let (least, most) = (done.max(1), done.max(KEYED_LEAVES_MAX));
    let mut bytes_by_place = vec![0; most];
    for item in items {
        let leaves = first_leaves(value_of(item), done + most).into_iter().skip(done);
        bytes_by_place
            .iter_mut()
            .zip(leaves)
            .for_each(|(bytes, leaf)| *bytes += leaf.value.map_or(0, |it| it.bytes.len()));
    }
    let mut room = (KEYED_BYTES_PER_ITEM * items.len()) as isize;
    let fitting = bytes_by_place.iter().take_while(|&&bytes| {
        room -= bytes as isize;
        room >= 0
    });
    fitting.count().max(least)
}

/// A value that is no container, or the end of a container.
struct Leaf<'a> {
    /// The type and the name of each element that begins here, outermost first, which a comparison reads before the value.
    way: Vec<u8>,
    value: Option<Value<'a>>,
}

fn first_leaves(value: Value, count: usize) -> Vec<Leaf> {
    fn gather<'a>(value: Value<'a>, mut way: Vec<u8>, count: usize, leaves: &mut Vec<Leaf<'a>>) {
        if !value.is_container() {
            return leaves.push(Leaf { way, value: Some(value) });
        }
        for element in value.present_elements() {
            if leaves.len() == count {
                return;
            }
            way.push(element.value.kind.rank());
            way.extend(element.name.iter().filter(|_| !value.is_array()).chain(&[0]));
            gather(element.value, std::mem::take(&mut way), count, leaves);
        }
        leaves.extend((leaves.len() < count).then_some(Leaf { way, value: None }));
    }
    let mut leaves = Vec::new();
    gather(value, vec![value.kind.rank()], count, &mut leaves);
    leaves
}

/// The list's size, or zero if no letters contract under the current collation.
fn contractible_bytes<T>(items: &[T], value_of: impl Fn(&T) -> Value<'_>) -> usize {
    if Collation::current().is_simple() || !price::may_contract() {
        return 0;
    }
    items.iter().map(|item| ITEM_BYTES + value_of(item).bytes.len()).sum()
}
