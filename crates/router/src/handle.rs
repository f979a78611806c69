//! How a folder declares its handle.
//!
//! A handle is one thread's core, seen from one folder. It derefs to the handle before it, so it has its own methods and
//! those of all earlier ones, and none of any later one. Only its own folder can call `process`, `local` and `start_chore`.

/// Declares a handle, and the one that it comes after.
macro_rules! handle {
    ($(#[$doc:meta])* $name:ident after $before:ident) => {
        $(#[$doc])*
        #[derive(Clone)]
        pub struct $name($before);

        impl std::ops::Deref for $name {
            type Target = $before;

            fn deref(&self) -> &$before {
                &self.0
            }
        }

        impl $name {
            /// The same core, on the same terms. Earlier folders may not name this type, and so cannot call this.
            pub(crate) fn of(routing: &$crate::routing::Routing) -> Self {
                Self($before::of(routing))
            }
        }
    };
}
pub(crate) use handle;

/// Declares the type that has a folder's commands. It borrows an `Operation` and does not deref to it, so those commands cannot be
/// called from an earlier folder, nor mistaken for the steps of a read or a write.
macro_rules! command {
    ($(#[$doc:meta])* $name:ident through $handle:ident) => {
        $(#[$doc])*
        pub struct $name<'a> {
            operation: &'a mut $crate::operation::Operation,
        }

        impl<'a> $name<'a> {
            pub(crate) fn of(operation: &'a mut $crate::operation::Operation) -> Self {
                Self { operation }
            }

            /// This folder's handle, on the operation's present terms.
            fn worker(&self) -> $handle {
                $handle::of(&self.operation.worker)
            }
        }
    };
}
pub(crate) use command;

/// Gives a handle its folder's `Shared`, `Local` and `Chore`.
macro_rules! own_state {
    ($name:ident in $folder:ident) => {
        impl $name {
            fn process(&self) -> &Shared {
                &self.core().router.0.$folder
            }

            fn local(&self) -> &Local {
                &self.core().$folder
            }

            /// Does nothing if this thread is at that chore already. Whatever prompted a chore that fails prompts it again.
            fn start_chore(
                &self,
                chore: Chore,
                work: impl AsyncFnOnce(&Self) -> Result<(), $crate::error::Cause> + 'static,
            ) {
                if self.local().chores.begin(chore) {
                    let handle = Self::of(&self.under(None));
                    self.spawn(async move {
                        if let Err(cause) = work(&handle).await {
                            handle.note_background_failure(&format!("{chore:?}"), &cause);
                        }
                        handle.local().chores.end(chore);
                    });
                }
            }
        }
    };
}
pub(crate) use own_state;
