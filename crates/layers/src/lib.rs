//! Checks the structure of a crate from its source, for that crate's own tests.
//!
//! The compiler keeps fields private, but lets any module import any other, and add methods to any type.

use std::fs;
use std::path::{Path, PathBuf};

use syn::visit::{self, Visit};
use syn::{ItemImpl, ItemMod, ItemUse, Type, UseTree};

pub struct Layers<'a> {
    /// The crate's `src`.
    pub source: &'a Path,
    /// Every top-level module, lowest first. Each may name only itself and those before it.
    pub order: &'a [&'a str],
    /// Types, each with the one file that may give it methods, or the one folder, written with a final `/`.
    pub owners: &'a [(&'a str, &'a str)],
}

impl Layers<'_> {
    /// One line for each breach. `lib.rs` may name anything, and so may tests.
    ///
    /// # Panics
    ///
    /// If a file cannot be read or parsed.
    pub fn breaches(&self) -> Vec<String> {
        let (mut breaches, mut paths) = (Vec::new(), vec![PathBuf::from(self.source)]);
        while let Some(path) = paths.pop() {
            let file = path.strip_prefix(self.source).expect("it was found there").to_string_lossy().into_owned();
            if path.file_stem().is_some_and(|stem| stem == "tests") {
                continue;
            } else if path.is_dir() {
                let entries = fs::read_dir(&path).expect("a folder of source");
                paths.extend(entries.map(|entry| entry.expect("a file of source").path()));
            } else if file.ends_with(".rs") {
                breaches.extend(self.check(&file, &fs::read_to_string(&path).expect("a file of source")));
            }
        }
        breaches.sort();
        breaches.dedup();
        breaches
    }

    fn check(&self, file: &str, source: &str) -> Vec<String> {
        let module: Vec<_> = file.trim_end_matches(".rs").split('/').filter(|name| *name != "mod").collect();
        let mut found = Found { depth: module.len(), named: Vec::new(), extended: Vec::new() };
        found.visit_file(&syn::parse_file(source).unwrap_or_else(|error| panic!("{file}: {error}")));

        let mut breaches = Vec::new();
        for (name, owner) in self.owners {
            if found.extended.iter().any(|it| it == name) && !file.starts_with(owner) {
                breaches.push(format!("{file} has an `impl {name}`, which belongs in {owner}"));
            }
        }
        let place = |name: &str| self.order.iter().position(|it| *it == name);
        match place(module[0]) {
            None if file == "lib.rs" => {}
            None => breaches.push(format!("`{}` has no place in the order", module[0])),
            // A name that is no module is one that `lib.rs` exports, and could come from anywhere.
            Some(own) => {
                let later = found.named.iter().filter(|name| place(name).is_none_or(|other| other > own));
                breaches.extend(later.map(|name| format!("{file} names `crate::{name}`, which is not before it")));
            }
        }
        breaches
    }
}

struct Found {
    /// How many `super`s lead to the crate's root.
    depth: usize,
    /// What it names in that root.
    named: Vec<String>,
    /// The types that it has an `impl` of.
    extended: Vec<String>,
}

impl Found {
    fn note_path(&mut self, path: &[String]) {
        let ups = path.iter().take_while(|name| *name == "super").count();
        match path {
            [root, name, ..] if root == "crate" => self.named.push(name.clone()),
            _ if ups == self.depth => self.named.extend(path.get(ups).cloned()),
            _ => {}
        }
    }

    fn note_use(&mut self, prefix: &[String], tree: &UseTree) {
        let then = |name: &dyn ToString| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.note_use(&then(&path.ident), &path.tree),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.note_use(prefix, tree)),
            UseTree::Name(name) => self.note_path(&then(&name.ident)),
            UseTree::Rename(rename) => self.note_path(&then(&rename.ident)),
            UseTree::Glob(_) => self.note_path(&then(&"*")),
        }
    }
}

impl Visit<'_> for Found {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.note_use(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.note_path(&path.segments.iter().map(|segment| segment.ident.to_string()).collect::<Vec<_>>());
        visit::visit_path(self, path);
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if let Type::Path(of) = &*item.self_ty {
            self.extended.extend(of.path.segments.last().map(|segment| segment.ident.to_string()));
        }
        visit::visit_item_impl(self, item);
    }

    fn visit_item_mod(&mut self, item: &ItemMod) {
        if item.ident != "tests" {
            self.depth += 1;
            visit::visit_item_mod(self, item);
            self.depth -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn breaches(file: &str, source: &str) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, source).unwrap();
        Layers { source: folder.path(), order: &["low", "high"], owners: &[("Whole", "high/mod.rs")] }.breaches()
    }

    #[test]
    fn a_module_may_name_itself_and_those_before_it() {
        let source = "use crate::{low::A, high::B}; use super::low::C; impl Whole {}";
        assert_eq!(breaches("high/mod.rs", source), [""; 0]);
        assert_eq!(breaches("low/a.rs", "use super::b::B; mod tests { use crate::high::B; }"), [""; 0]);
    }

    #[test]
    fn every_way_of_naming_a_later_module_is_a_breach() {
        let ways = [
            "use crate::high::B;",
            "use crate::{low::A, high as other};",
            "use super::super::high::*;",
            "fn f() { crate::high::g() }",
            "mod inner { type T = super::super::super::high::B; }",
        ];
        for source in ways {
            assert_eq!(breaches("low/a.rs", source), ["low/a.rs names `crate::high`, which is not before it"]);
        }
        assert_eq!(breaches("low.rs", "use crate::Whole;"), ["low.rs names `crate::Whole`, which is not before it"]);
    }

    #[test]
    fn so_are_methods_in_another_file_and_a_module_without_a_place() {
        let misplaced = "high/a.rs has an `impl Whole`, which belongs in high/mod.rs";
        assert_eq!(breaches("high/a.rs", "impl Whole {}"), [misplaced]);
        assert_eq!(breaches("new.rs", ""), ["`new` has no place in the order"]);
    }
}
