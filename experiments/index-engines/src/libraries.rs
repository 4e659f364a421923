//! Two embedded engines: fjall, a leveled LSM tree, and redb, a copy-on-write B-tree.

use std::path::Path;

use anyhow::Result;
use redb::ReadableDatabase;

use crate::{Engine, Entry, first_value};

const CACHE_SIZE: usize = 64 << 20;

pub struct Fjall(fjall::Database, [fjall::Keyspace; 2]);

impl Fjall {
    pub fn open(path: &Path) -> Result<Self> {
        let database = fjall::Database::builder(path).cache_size(CACHE_SIZE as u64).open()?;
        // No query reads a single entry, so filters would only cost.
        let options = || {
            fjall::KeyspaceCreateOptions::default()
                .max_memtable_size(16 << 20)
                .filter_policy(fjall::config::FilterPolicy::disabled())
        };
        let indexes = [database.keyspace("0", options)?, database.keyspace("1", options)?];
        Ok(Self(database, indexes))
    }
}

impl Engine for Fjall {
    async fn load(&mut self, index: usize, entries: &[Entry]) -> Result<()> {
        let mut ingestion = self.1[index].start_ingestion()?;
        entries.iter().try_for_each(|entry| ingestion.write(entry.text(), []))?;
        Ok(ingestion.finish()?)
    }

    async fn change(&mut self, index: usize, changes: &[(Entry, bool)]) -> Result<()> {
        let mut batch = self.0.batch();
        for (entry, is_added) in changes {
            match is_added {
                true => batch.insert(&self.1[index], entry.text(), []),
                false => batch.remove(&self.1[index], entry.text()),
            }
        }
        Ok(batch.commit()?)
    }

    async fn checkpoint(&mut self) -> Result<()> {
        Ok(self.0.persist(fjall::PersistMode::Buffer)?)
    }

    async fn count(&self, index: usize, first: u16, limit: usize) -> Result<usize> {
        Ok(self.1[index].prefix(first_value(first)).take(limit).count())
    }
}

pub struct Redb(redb::Database);

const TABLES: [redb::TableDefinition<&[u8], ()>; 2] =
    [redb::TableDefinition::new("0"), redb::TableDefinition::new("1")];

impl Redb {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self(redb::Builder::new().set_cache_size(CACHE_SIZE).create(path.join("indexes"))?))
    }
}

impl Engine for Redb {
    async fn load(&mut self, index: usize, entries: &[Entry]) -> Result<()> {
        self.change(index, &Vec::from_iter(entries.iter().map(|&entry| (entry, true)))).await?;
        self.checkpoint().await
    }

    async fn change(&mut self, index: usize, changes: &[(Entry, bool)]) -> Result<()> {
        let mut transaction = self.0.begin_write()?;
        transaction.set_durability(redb::Durability::None)?;
        let mut table = transaction.open_table(TABLES[index])?;
        for (entry, is_added) in changes {
            match is_added {
                true => table.insert(entry.text().as_bytes(), ())?,
                false => table.remove(entry.text().as_bytes())?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    async fn checkpoint(&mut self) -> Result<()> {
        Ok(self.0.begin_write()?.commit()?)
    }

    async fn count(&self, index: usize, first: u16, limit: usize) -> Result<usize> {
        let (from, to) = (first_value(first), first_value(first + 1));
        let table = self.0.begin_read()?.open_table(TABLES[index])?;
        Ok(table.range(from.as_bytes()..to.as_bytes())?.take(limit).count())
    }
}
