abreast_library(joining SOURCES joining.cc USES launch replica)
abreast_test(joining_test SOURCES joining_test.cc USES joining)

abreast_library(past_states SOURCES past_states.cc USES disk)
abreast_test(past_states_test SOURCES past_states_test.cc USES past_states)

abreast_library(extraction SOURCES extraction.cc USES disk)
abreast_test(extraction_test SOURCES extraction_test.cc USES extraction)

abreast_library(cli
  SOURCES
    archives.cc
    certificates.cc
    check_command.cc
    checkpoint_command.cc
    command.cc
    create_command.cc
    deploy_command.cc describe_command.cc
    doctor_command.cc
    extract_command.cc
    first_config.cc
    first_trial.cc fleet_revival.cc
    history_commands.cc
    init_command.cc
    limits_command.cc
    mount_command.cc
    new_history.cc
    orders.cc
    overlay_command.cc
    points_command.cc
    restart_command.cc
    restore_command.cc
    restore_record_command.cc
    rewind_command.cc
    run_command.cc
    save_command.cc
    serve_alone_command.cc
    seal_key_command.cc
    sealing.cc
    signal_command.cc
    status_command.cc
    stop_command.cc
    switchover_command.cc
    twin_trial.cc
    verify_command.cc
    wait_command.cc
  USES doctor extraction host joining mount past_states CLI11::CLI11)
set_property(SOURCE main.cc PROPERTY COMPILE_DEFINITIONS ABREAST_VERSION="${PROJECT_VERSION}")

add_executable(abreast main.cc)
target_link_libraries(abreast PRIVATE cli)
target_link_options(abreast PRIVATE LINKER:-z,relro,-z,now)

if(ABREAST_SANITIZE)
  # GCC 12 then takes a member of <regex>'s own for uninitialized.
  set_source_files_properties(past_states.cc PROPERTIES COMPILE_OPTIONS -Wno-maybe-uninitialized)
endif()
