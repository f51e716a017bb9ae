# An ordinary server: it uses nothing from src/.
add_library(authorizer_core STATIC cards.cc churn.cc iso8583.cc service.cc)
target_include_directories(authorizer_core PUBLIC ${PROJECT_SOURCE_DIR}/examples)

add_executable(authorizer entropy.cc main.cc server.cc)
target_link_libraries(authorizer PRIVATE authorizer_core CLI11::CLI11)
