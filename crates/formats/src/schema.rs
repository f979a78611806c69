//! The shape of every type that serde encodes, read from the source.
//!
//! Postcard's bytes follow from that shape alone. Reading the source needs no list of types, which a new one could be
//! left out of, and reaches private ones. Comments and visibility make no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use quote::ToTokens;
use syn::visit::{self, Visit};
use syn::{Attribute, Expr, Fields, ImplItem, Item, ItemImpl, Lit};

const SOURCES: [&str; 11] = [
    "catalog/src",
    "document/src",
    "node/src",
    "protocol/src",
    "replica/src",
    "rocks/src",
    "router/src",
    "server/src/net",
    "shard/src",
    "storage/src",
    "wire/src",
];

/// These hold only reports for operators, whose JSON or BSON names each field.
const REPORTS: [&str; 7] = [
    "node/src/lib.rs",
    "replica/src/events.rs",
    "replica/src/progress.rs",
    "replica/src/status.rs",
    "shard/src/env/status.rs",
    "shard/src/serve/hot.rs",
    "shard/src/txn/hot.rs",
];

const KEYS: [&str; 4] =
    ["replica/src/membership.rs", "rocks/src/database.rs", "shard/src/base/keys.rs", "storage/src/retention.rs"];

/// A tuple that is given to one of these is a format with no declaration.
const ENCODERS: [&str; 4] = ["encode", "encode_into", "append_record", "put_record"];

/// Each shape, with the area whose golden file lists it: its crate, or in the protocol its module.
pub(crate) fn describe(crates: &Path) -> Result<BTreeMap<String, String>> {
    let mut schema = Schema::default();
    let mut paths: Vec<_> = SOURCES.map(|source| crates.join(source)).into();
    while let Some(path) = paths.pop() {
        let name = path.strip_prefix(crates)?.to_string_lossy().into_owned();
        if path.is_dir() {
            paths.extend(fs::read_dir(&path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?);
        } else if name.ends_with(".rs") && !name.ends_with("/tests.rs") && !REPORTS.contains(&&*name) {
            let owner = name.split('/').next().unwrap_or_default();
            schema.area = match name.strip_prefix("protocol/src/").and_then(|path| path.strip_suffix(".rs")) {
                Some(module) => format!("protocol-{}", module.trim_end_matches("/mod").replace('/', "-")),
                None => owner.to_owned(),
            };
            schema.is_in_keys = KEYS.contains(&&*name);
            schema.read(owner, &fs::read_to_string(&path)?).with_context(|| name.clone())?;
        }
    }
    Ok(schema.finish())
}

#[derive(Default)]
struct Schema {
    /// The crate that is being read.
    owner: String,
    area: String,
    /// In these files, each byte string names a kind of row.
    is_in_keys: bool,
    shapes: BTreeMap<String, String>,
    /// Type aliases and constants, by crate and name. They count only if a shape mentions them.
    aliases: BTreeMap<(String, String), Alias>,
    /// Macros that declare such types. Each is defined before it is used.
    macros: BTreeSet<String>,
}

struct Alias {
    text: String,
    area: String,
}

impl Schema {
    fn read(&mut self, owner: &str, source: &str) -> Result<()> {
        owner.clone_into(&mut self.owner);
        self.visit_file(&syn::parse_file(source)?);
        Ok(())
    }

    fn finish(mut self) -> BTreeMap<String, String> {
        loop {
            let mentions = |shape: &String, name: &str| {
                shape.split(|c: char| !c.is_alphanumeric() && c != '_').any(|it| it == name)
            };
            // Other crates use the protocol's aliases, and the greeting's answer is nothing but an alias.
            let is_used = |(owner, name): &(String, String), _: &mut Alias| {
                let may_use = |shape: &&String| owner == "protocol" || shape.starts_with(&format!("{owner}: "));
                (owner == "server" && name == "Answer")
                    || self.shapes.keys().filter(may_use).any(|it| mentions(it, name))
            };
            let used: Vec<_> = self.aliases.extract_if(.., is_used).collect();
            if used.is_empty() {
                return self.shapes;
            }
            self.shapes
                .extend(used.into_iter().map(|((owner, _), Alias { text, area })| (format!("{owner}: {text}"), area)));
        }
    }

    fn add(&mut self, shape: String) {
        self.shapes.insert(format!("{}: {shape}", self.owner), self.area.clone());
    }

    fn add_alias(&mut self, name: &syn::Ident, text: String) {
        self.aliases.insert((self.owner.clone(), name.to_string()), Alias { text, area: self.area.clone() });
    }

    fn add_tuples<'a>(&mut self, function: &syn::Ident, arguments: impl IntoIterator<Item = &'a Expr>) {
        if ENCODERS.iter().any(|encoder| function == encoder) {
            for argument in arguments {
                if let Expr::Reference(reference) = argument
                    && matches!(&*reference.expr, Expr::Tuple(tuple) if !tuple.elems.is_empty())
                {
                    self.add(format!("tuple {}", text(&reference.expr)));
                }
            }
        }
    }
}

impl Visit<'_> for Schema {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Mod(module) if module.attrs.iter().any(|it| text(it) == "#[cfg(test)]") => return,
            Item::Struct(syn::ItemStruct { attrs, .. }) | Item::Const(syn::ItemConst { attrs, .. })
                if is_for_the_drill(attrs) =>
            {
                return;
            }
            Item::Struct(it) if derives_serde(&it.attrs) => {
                self.add(format!("struct {}{}{}", it.ident, serde_options(&it.attrs), fields(&it.fields, "\n    ")));
            }
            Item::Enum(it) if derives_serde(&it.attrs) => {
                let variants =
                    it.variants.iter().filter(|it| !is_for_the_drill(&it.attrs)).enumerate().map(|(number, it)| {
                        format!(
                            "\n    {number} {}{}{}",
                            it.ident,
                            serde_options(&it.attrs),
                            fields(&it.fields, "\n        ")
                        )
                    });
                self.add(format!("enum {}{}{}", it.ident, serde_options(&it.attrs), variants.collect::<String>()));
            }
            Item::Impl(it) if it.trait_.as_ref().is_some_and(|(_, name, _)| names_serde(name)) => self.add(text(it)),
            Item::Type(it) => {
                self.add_alias(&it.ident, format!("type {} = {}", it.ident, text(&it.ty)));
            }
            Item::Const(it) if it.ident != "OLDEST_FORMAT" => {
                self.add_alias(&it.ident, format!("const {} = {}", it.ident, text(&it.expr)));
            }
            Item::Macro(it) => match &it.ident {
                Some(name) if names_serde(&it.mac) => _ = self.macros.insert(name.to_string()),
                None if self.macros.contains(&text(&it.mac.path)) => {
                    let declarations = without_comments(&it.mac.tokens.to_string());
                    declarations.split_terminator(';').for_each(|it| self.add(format!("struct {}", tidy(it.trim()))));
                }
                _ => {}
            },
            _ => {}
        }
        visit::visit_item(self, item);
    }

    /// The catalog's entries are BSON, which goes by the names of fields.
    fn visit_item_impl(&mut self, block: &ItemImpl) {
        for item in &block.items {
            if let ImplItem::Fn(function) = item
                && self.owner == "catalog"
                && function.sig.ident == "to_document"
            {
                let body = without_comments(&function.block.to_token_stream().to_string());
                let is_a_name = |text: &&str| !text.contains([' ', '{']);
                let names: BTreeSet<_> = body.split('"').skip(1).step_by(2).filter(is_a_name).collect();
                let names: String = names.iter().map(|name| format!("\n    {name}")).collect();
                self.add(format!("document {}{names}", text(&block.self_ty)));
            }
        }
        visit::visit_item_impl(self, block);
    }

    fn visit_expr(&mut self, expression: &Expr) {
        match expression {
            Expr::Lit(it) if matches!(it.lit, Lit::ByteStr(_)) && self.is_in_keys => {
                self.add(format!("row prefix {}", text(it)));
            }
            Expr::MethodCall(call) => self.add_tuples(&call.method, &call.args),
            Expr::Call(call) => {
                if let Expr::Path(function) = &*call.func
                    && let Some(name) = function.path.segments.last()
                {
                    self.add_tuples(&name.ident, &call.args);
                }
            }
            _ => {}
        }
        visit::visit_expr(self, expression);
    }
}

/// No release has it.
fn is_for_the_drill(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| text(it) == r#"#[cfg(feature = "next-format")]"#)
}

fn names_serde(tokens: &impl ToTokens) -> bool {
    let text = tokens.to_token_stream().to_string();
    text.split(|c: char| !c.is_alphanumeric()).any(|word| matches!(word, "Serialize" | "Deserialize"))
}

fn derives_serde(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| !it.path().is_ident("doc") && names_serde(it))
}

/// Leaves out checks on what is decoded, which change no bytes.
fn serde_options(attributes: &[Attribute]) -> String {
    let options = attributes.iter().filter(|it| it.path().is_ident("serde")).map(|it| text(&it.meta));
    let is_a_check = |option: &String| option.starts_with("serde(deserialize_with") && !option.contains(',');
    options.filter(|option| !is_a_check(option)).map(|option| format!(" {option}")).collect()
}

fn fields(fields: &Fields, new_line: &str) -> String {
    let shape = |field: &syn::Field| text(&field.ty) + &serde_options(&field.attrs);
    match fields {
        Fields::Named(_) => fields.iter().map(|it| format!("{new_line}{}: {}", text(&it.ident), shape(it))).collect(),
        Fields::Unnamed(_) => format!("({})", fields.iter().map(shape).collect::<Vec<_>>().join(", ")),
        Fields::Unit => String::new(),
    }
}

fn without_comments(mut tokens: &str) -> String {
    let mut kept = String::new();
    while let Some((before, comment)) = tokens.split_once("# [doc = \"") {
        kept += before;
        tokens = comment.split_once("\"]").map_or("", |(_, after)| after);
    }
    kept + tokens
}

fn text(tokens: &impl ToTokens) -> String {
    tidy(&tokens.to_token_stream().to_string())
}

/// Tokens are printed with a space between each two.
fn tidy(tokens: &str) -> String {
    let joins = [" :: ", " < ", " >", " ,", " ;", " (", " . ", "& ", "* ", "# "];
    joins.iter().fold(tokens.to_owned(), |text, join| text.replace(join, join.trim()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str = r#"
        type Count = u32;
        #[derive(Serialize)] pub enum Message { Ping, Write { id: Id, count: Count, rows: u8 } }
        macro_rules! number { ($($name:ident($inner:ty);)*) => {$(#[derive(Serialize)] struct $name($inner);)*} }
        number! { Id(u64); }
        struct Unsent(u8);
        fn save() { overlay.append_record(key, &(block, bits)); }"#;

    fn changes(old: &str, new: &str) -> bool {
        let describe = |source: &str| {
            let mut schema = Schema::default();
            schema.read("shard", source).unwrap();
            schema.finish()
        };
        assert!(SOURCE.contains(old));
        describe(SOURCE) != describe(&SOURCE.replacen(old, new, 1))
    }

    #[test]
    fn whatever_changes_the_bytes_changes_the_schema() {
        assert!(changes("Ping,", "Ping, Pong,"));
        assert!(changes("rows: u8", "rows: u8, last: bool"));
        assert!(changes("count: Count, rows: u8", "rows: u8, count: Count"));
        assert!(changes("rows: u8", "#[serde(skip)] rows: u8"));
        assert!(changes("Count = u32", "Count = i32"));
        assert!(changes("Id(u64)", "Id(i64)"));
        assert!(changes("struct Unsent", "#[derive(serde::Serialize)] struct Unsent"));
        assert!(changes("(block, bits)", "(bits, block)"));
    }

    #[test]
    fn comments_checks_and_other_types_do_not() {
        assert!(!changes("Ping,", "/// Are you there?\n Ping,"));
        assert!(!changes("Id(u64)", "/// A name; no more.\n Id(u64)"));
        assert!(!changes("pub enum", "enum"));
        assert!(!changes("rows: u8", r#"#[serde(deserialize_with = "few")] rows: u8"#));
        assert!(!changes("Unsent(u8)", "Unsent(u16)"));
    }
}
