// Brings a store that is not open up to a peer's checkpoint, by laying new runs on top of what it has. It reads no old
// table, not even an index. For the loop only.
//
// Each range may arrive as of another checkpoint, and again later. The coverage says how far each has come, and is
// saved with the tables from time to time, so an interrupted copy resumes. Until the first such save the old checkpoint
// stays whole on disk.
#pragma once

#include <deque>
#include <list>

#include "node/storage/store/inflow.h"
#include "node/storage/store/manifest.h"

namespace lockstep::store {

class Intake {
 public:
  struct Found {
    Manifest manifest;
    std::map<uint64_t, uint64_t> file_bytes;  // by the table's number. It includes those that are only lent
  };
  // Blocks. DataLoss: the manifest is damaged, or a table is missing.
  static Result<Found> find(io::Disk& disk, const Options& options);

  struct OldCheckpoint {
    bool is_wrong = false;       // nothing of it is used, but an unfinished copy resumes
    bool must_stay = false;      // if it is whole, it stays so on disk until the new one is
    bool is_in_the_way = false;  // nothing at all is used
  };

  // Neither call may destroy the intake.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_coverage() = 0;  // a transfer has ended
    virtual void on_no_room() = 0;   // on the disk, for the indexes or for the open files. It takes nothing more
  };

  // One range on its way in. It is gone once its last chunk is written or it is abandoned.
  struct Transfer;

  Intake(io::Env& env, Options options, Found found, OldCheckpoint old, Owner& owner);
  ~Intake();

  const Options& options() const { return options_; }
  const Coverage& coverage() const { return *manifest_.coverage; }
  Mark newest() const { return manifest_.history.mark; }  // no record is of a later checkpoint
  Mark newest_found() const { return newest_found_; }     // likewise, of those that it had at first
  bool keeps_old_checkpoint() const { return keeps_old_checkpoint_; }
  bool is_idle() const { return free_writers_.size() == writers_.size(); }
  // Then it holds nothing but live records, and starting over would need as much room.
  bool has_no_garbage() const { return manifest_.runs.empty() && layers_.size() <= 1 && !has_differences_; }
  Usage usage() const;

  // `on_written` is called for each chunk, with InvalidArgument if it is malformed. It must then abandon the transfer.
  Transfer& begin(const Coverage::Stretch& stretch, const Stock& source, Callback<void(const Status&)> on_written);
  void add(Transfer& transfer, Chunk chunk);
  void abandon(Transfer& transfer);

  // These three are for when it is idle, and nothing may follow the last two.
  void start_over();
  void suspend(Task done);  // saves what has arrived, if that is worth giving up the old checkpoint for
  void finish(Bytes checkpoint, const Stock& source, Task done);

 private:
  struct Layer {
    Interval interval;
    std::map<Point, Inflow::Piece> pieces;  // that have tables, by their starts
  };

  void advance();
  bool fits(uint64_t bytes) const;
  void seek_room(uint64_t bytes);
  void write(Transfer& transfer);
  void on_written(Transfer& transfer, size_t chunks, const Status& status);
  void place(Inflow::Piece piece, const Transfer& transfer);
  void discard(Transfer& transfer);
  void remove(Transfer& transfer);

  Manifest with_layers() const;
  void save(Manifest manifest, Task done);
  void remove_unused(Task done);
  void run_on_saver(Callback<Status()> job, Task done);
  void fail(const Status& cause);
  uint64_t unfinished_bytes() const;

  io::Env& env_;
  const Options options_;
  const bool keeps_old_checkpoint_;
  Owner& owner_;
  Spares no_spares_;
  TableFactory factory_;

  Manifest saved_;
  Manifest manifest_;          // as it would be saved now, but for the layers
  std::vector<Layer> layers_;  // the new runs, oldest first
  Mark newest_found_ = manifest_.history.mark;
  std::map<uint64_t, uint64_t> file_bytes_;
  struct Totals {
    uint64_t file_bytes = 0;
    uint64_t index_bytes = 0;
    size_t tables = 0;

    void add(const TableId& id, uint64_t bytes) {
      *this = {file_bytes + bytes, index_bytes + id.index.bytes, tables + 1};
    }
  } in_force_;               // of those two
  uint64_t disk_bytes_ = 0;  // of all finished files
  uint64_t unsaved_bytes_ = 0;
  // They stay open until the next save, since a sync of another File need not hear that a write has failed.
  std::vector<std::shared_ptr<io::File>> unsynced_;
  bool has_differences_ = false;
  bool started_over_ = false;  // since the last save
  bool saving_ = false;
  bool waits_for_loans_ = false;
  bool overfull_ = false;
  bool stopped_ = false;
  Task after_save_;  // the last save, which takes the place of what was to follow the job under way

  std::list<Transfer> transfers_;
  std::unique_ptr<io::Alarm> next_;
  std::vector<io::Worker*> free_writers_;
  std::vector<std::unique_ptr<io::Worker>> writers_;
  std::unique_ptr<io::Worker> saver_;
};

}  // namespace lockstep::store
