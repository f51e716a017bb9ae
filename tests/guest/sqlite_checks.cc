// Has several of SQLite's connections share the database "cards.db" in its working folder, which it
// makes if given "make". It exits with 0 if each sees what the others commit, as on Linux.
#include <sqlite3.h>
#include <unistd.h>

#include <string>

#include "checking.h"

namespace abreast {
namespace {

class Connection {
 public:
  Connection(int flags, const char* settings) {
    ABREAST_CHECK(sqlite3_open_v2("cards.db", &database_, flags, nullptr) == SQLITE_OK);
    ABREAST_CHECK(run(settings) == SQLITE_OK);
  }
  ~Connection() { sqlite3_close(database_); }

  int run(const char* statements) {
    auto keep = [](void* last, int, char** values, char**) {
      *static_cast<std::string*>(last) = values[0];
      return 0;
    };
    return sqlite3_exec(database_, statements, keep, &last_value_, nullptr);
  }

  std::string ask(const char* query) {
    ABREAST_CHECK(run(query) == SQLITE_OK);
    return last_value_;
  }

 private:
  sqlite3* database_ = nullptr;
  std::string last_value_;
};

void make() {
  Connection maker(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                   "create table cards (data); insert into cards values (1)");
}

void share(const char* reading, const char* writing, int rows) {
  Connection reader(SQLITE_OPEN_READONLY, reading);
  ABREAST_CHECK(reader.ask("select count(*) from cards") == "1");
  Connection writer(SQLITE_OPEN_READWRITE, writing);
  for (int count = 2; count <= rows; ++count) {
    ABREAST_CHECK(writer.run("insert into cards values (zeroblob(50000))") == SQLITE_OK);
    ABREAST_CHECK(reader.ask("select count(*) from cards") == std::to_string(count));
  }
  Connection rival(SQLITE_OPEN_READWRITE, writing);
  ABREAST_CHECK(writer.run("begin immediate; update cards set data = 2 where rowid = 1") == 0);
  ABREAST_CHECK(rival.run("begin immediate") == SQLITE_BUSY && writer.run("commit") == SQLITE_OK);
  ABREAST_CHECK(reader.ask("select data from cards where rowid = 1") == "2");
  ABREAST_CHECK(reader.ask("pragma integrity_check") == "ok");
}

void check_journal() { share("", "", 20); }

void check_mapped() { share("pragma mmap_size = 1000000000", "pragma mmap_size = 1000000000", 20); }

// Over 4,096 pages in the log, so that its index takes a second shared mapping.
void check_write_ahead_log() {
  share("", "pragma journal_mode = wal; pragma wal_autocheckpoint = 0; pragma synchronous = 0",
        400);
}

// A commit must wait for a reader.
void check_reader_is_respected() {
  Connection reader(SQLITE_OPEN_READONLY, "begin; select * from cards");
  Connection writer(SQLITE_OPEN_READWRITE, "");
  ABREAST_CHECK(writer.run("delete from cards") == SQLITE_BUSY);
  ABREAST_CHECK(reader.run("commit") == SQLITE_OK && writer.run("delete from cards") == SQLITE_OK);
}

// For a database that is the machine's. It says what it finds each second, until that fails.
void watch() {
  sqlite3* database = nullptr;
  ABREAST_CHECK(sqlite3_open("cards.db", &database) == SQLITE_OK);
  auto say = [](void*, int, char** values, char**) {
    return std::printf("%s cards\n", values[0]), 0;
  };
  while (sqlite3_exec(database, "select count(*) from cards", say, nullptr, nullptr) == SQLITE_OK)
    sleep(1);
  std::exit(2);
}

void add() { Connection(SQLITE_OPEN_READWRITE, "insert into cards values (2)"); }

void use_log() { Connection(SQLITE_OPEN_READWRITE, "pragma journal_mode = wal"); }

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  ABREAST_CHECK(count == 2);
  return run_checks(count, arguments,
                    {{"make", make},
                     {"watch", watch},
                     {"add", add},
                     {"use_log", use_log},
                     {"journal", check_journal},
                     {"mapped", check_mapped},
                     {"write_ahead_log", check_write_ahead_log},
                     {"reader_is_respected", check_reader_is_respected}});
}
