abreast_library(fleet SOURCES board.cc board_view.cc columns.cc overview.cc steward.cc USES replica)

abreast_test(fleet_test SOURCES overview_test.cc steward_test.cc crowd_test.cc USES fleet)
