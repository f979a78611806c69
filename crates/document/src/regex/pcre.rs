//! Owning wrappers for PCRE2's C interface. The `pcre2` crate has neither callouts nor limits.

#![allow(unsafe_code)]

use std::{
    ffi::{c_int, c_void},
    ops::Range,
    ptr::{self, NonNull},
};

use pcre2_sys::*;

/// What one search may use to remember where to go back to.
const HEAP_KIB_MAX: u32 = 64 << 10;

#[derive(Debug)]
pub(super) struct Compiled(NonNull<pcre2_code_8>);

// SAFETY: PCRE2 never changes a compiled pattern, and documents that threads may share one.
unsafe impl Send for Compiled {}
unsafe impl Sync for Compiled {}

/// Where a search has got to. These are the leading fields of `pcre2_callout_block`, which the bindings lack.
#[repr(C)]
pub(super) struct Progress {
    version: u32,
    callout_number: u32,
    capture_top: u32,
    capture_last: u32,
    offsets: *const usize,
    mark: *const u8,
    subject: *const u8,
    subject_length: usize,
    pub(super) start: usize,
    pub(super) position: usize,
    item_start: usize,
    item_length: usize,
}

/// Is asked before each item of the pattern whether the search may go on. It must not unwind.
type Observer<'a> = &'a mut dyn FnMut(&Progress) -> bool;

unsafe extern "C" {
    fn pcre2_set_callout_8(
        context: *mut pcre2_match_context_8,
        callout: unsafe extern "C" fn(*const Progress, *mut c_void) -> c_int,
        data: *mut c_void,
    ) -> c_int;
}

/// The memory for searches with one pattern, and the groups that the last one captured.
pub(super) struct Matcher<'a> {
    compiled: &'a Compiled,
    data: NonNull<pcre2_match_data_8>,
    context: NonNull<pcre2_match_context_8>,
}

impl Compiled {
    /// Fails with one of PCRE2's error numbers.
    pub(super) fn new(pattern: &str, options: u32) -> Result<Self, c_int> {
        // `\C` could stop a search inside a character, after which PCRE2 promises nothing.
        let options = options | PCRE2_UTF | PCRE2_AUTO_CALLOUT | PCRE2_NEVER_BACKSLASH_C;
        let (mut error, mut offset) = (0, 0);
        // SAFETY: the pointer and length are a live string's, and a null context means the defaults.
        let code = unsafe {
            pcre2_compile_8(address(pattern), pattern.len(), options, &mut error, &mut offset, ptr::null_mut())
        };
        NonNull::new(code).map(Self).ok_or(error)
    }

    pub(super) fn bytes(&self) -> usize {
        self.info::<usize>(PCRE2_INFO_SIZE)
    }

    /// What is copied for each place that the search may go back to.
    pub(super) fn frame_bytes(&self) -> usize {
        self.info::<usize>(PCRE2_INFO_FRAMESIZE)
    }

    pub(super) fn lookbehind_max(&self) -> usize {
        self.info::<u32>(PCRE2_INFO_MAXLOOKBEHIND) as usize
    }

    /// `T` must be the type that PCRE2 documents for `what`.
    fn info<T: Default>(&self, what: u32) -> T {
        let mut value = T::default();
        // SAFETY: the pattern is live, and each caller above names the right type.
        unsafe { pcre2_pattern_info_8(self.0.as_ptr(), what, ptr::from_mut(&mut value).cast()) };
        value
    }

    pub(super) fn matcher(&self) -> Matcher<'_> {
        // SAFETY: the pattern is live, a null context means `malloc`, and each result is checked before its use.
        unsafe {
            let data = pcre2_match_data_create_from_pattern_8(self.0.as_ptr(), ptr::null_mut());
            let data = NonNull::new(data).expect("there is memory for a search");
            let context = pcre2_match_context_create_8(ptr::null_mut());
            let context = NonNull::new(context).expect("there is memory for a search");
            pcre2_set_heap_limit_8(context.as_ptr(), HEAP_KIB_MAX);
            Matcher { compiled: self, data, context }
        }
    }
}

impl Drop for Compiled {
    fn drop(&mut self) {
        // SAFETY: this owns it, and every `Matcher` borrows this.
        unsafe { pcre2_code_free_8(self.0.as_ptr()) }
    }
}

impl Matcher<'_> {
    /// Whether there is a match from `start` on, or one of PCRE2's error numbers.
    pub(super) fn find(&mut self, text: &str, start: usize, mut observer: Observer) -> Result<bool, c_int> {
        unsafe extern "C" fn callout(progress: *const Progress, observer: *mut c_void) -> c_int {
            // SAFETY: PCRE2 passes its own block, and the pointer that `find` gave it.
            let goes_on = unsafe { (*observer.cast::<Observer>())(&*progress) };
            if goes_on { 0 } else { PCRE2_ERROR_CALLOUT }
        }
        assert!(text.is_char_boundary(start), "a search starts at a character, not at byte {start}");
        let (code, data, context) = (self.compiled.0.as_ptr(), self.data.as_ptr(), self.context.as_ptr());
        // SAFETY: the text is UTF-8 and `start` begins a character, so neither needs checking. The observer outlives
        // the search, and is replaced before the next.
        let outcome = unsafe {
            pcre2_set_callout_8(context, callout, ptr::from_mut(&mut observer).cast());
            pcre2_match_8(code, address(text), text.len(), start, PCRE2_NO_UTF_CHECK, data, context)
        };
        match outcome {
            0.. => Ok(true),
            PCRE2_ERROR_NOMATCH => Ok(false),
            error => Err(error),
        }
    }

    /// The whole match and then each group.
    ///
    /// # Safety
    /// The last search must have matched.
    unsafe fn offsets(&self) -> &[usize] {
        let data = self.data.as_ptr();
        // SAFETY: a match sets the pair of every group in the pattern, and there is room for just those.
        unsafe {
            std::slice::from_raw_parts(pcre2_get_ovector_pointer_8(data), 2 * pcre2_get_ovector_count_8(data) as usize)
        }
    }

    /// As `find`, giving the whole match and then each group.
    pub(super) fn capture(&mut self, text: &str, start: usize, observer: Observer) -> Result<Option<Groups>, c_int> {
        // SAFETY: the search has just matched.
        Ok(self.find(text, start, observer)?.then(|| groups(unsafe { self.offsets() }).collect()))
    }
}

pub(super) type Groups = Vec<Option<Range<usize>>>;

impl Drop for Matcher<'_> {
    fn drop(&mut self) {
        // SAFETY: this owns both.
        unsafe {
            pcre2_match_data_free_8(self.data.as_ptr());
            pcre2_match_context_free_8(self.context.as_ptr());
        }
    }
}

impl Progress {
    /// The part of the pattern that is tried next, with its quantifier.
    pub(super) fn item(&self) -> Range<usize> {
        self.item_start..self.item_start + self.item_length
    }

    pub(super) fn longest_capture(&self) -> usize {
        // SAFETY: only PCRE2 makes a `Progress`, and during a callout it has set `capture_top` pairs.
        let offsets = unsafe { std::slice::from_raw_parts(self.offsets, 2 * self.capture_top as usize) };
        groups(offsets).flatten().map(|group| group.len()).max().unwrap_or(0)
    }
}

/// An empty string may have the address 1, from which PCRE2 would subtract a character's length and wrap around.
fn address(text: &str) -> *const u8 {
    static EMPTY: [u8; 1] = [0];
    if text.is_empty() { EMPTY.as_ptr() } else { text.as_ptr() }
}

fn groups(offsets: &[usize]) -> impl Iterator<Item = Option<Range<usize>>> {
    offsets.chunks_exact(2).map(|pair| (pair[0] != PCRE2_UNSET).then(|| pair[0]..pair[1]))
}

pub(super) fn message(error: c_int) -> String {
    let mut buffer = [0; 256];
    // SAFETY: the length is the buffer's.
    let length = unsafe { pcre2_get_error_message_8(error, buffer.as_mut_ptr(), buffer.len()) };
    String::from_utf8_lossy(&buffer[..usize::try_from(length).unwrap_or(0)]).into_owned()
}
