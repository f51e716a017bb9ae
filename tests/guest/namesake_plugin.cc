// Its functions have the names of lwIP's.
namespace {

int kept = 0;

}  // namespace

extern "C" {

void list_push(void*, int item) { kept = item; }
int list_pop(void*) { return kept; }

int push_and_pop(int item) {
  void* list = nullptr;
  list_push(&list, item);
  return list_pop(&list);
}
}
